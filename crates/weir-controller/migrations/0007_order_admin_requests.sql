-- What each recent write of an admin changed, by `network.write_count`. Restoring an older dump leaves a stale table.
DROP TABLE IF EXISTS admin_writes;
CREATE TABLE admin_writes (
    write_count BIGINT NOT NULL PRIMARY KEY,
    scope BYTEA NOT NULL
);

-- Until when the caller of an unfinished invitation request is expected to save its tokens.
DROP TABLE IF EXISTS delivery_leases;
CREATE TABLE delivery_leases (
    request_id BIGINT NOT NULL PRIMARY KEY,
    expires_at BIGINT NOT NULL
);
