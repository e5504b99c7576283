-- The generation of each enrollment that only the directory shows, for names that have a newer token.
-- Restoring an older dump leaves stale tables.
DROP TABLE IF EXISTS lost_enrollments;
CREATE TABLE lost_enrollments (
    name TEXT NOT NULL PRIMARY KEY,
    generation BIGINT NOT NULL
);

-- The changes that each recent write of a `sync` made, by `network.write_count`.
DROP TABLE IF EXISTS sync_progress;
CREATE TABLE sync_progress (
    write_count BIGINT NOT NULL PRIMARY KEY,
    command_id BIGINT NOT NULL,
    recorded_at BIGINT NOT NULL,
    changes BYTEA NOT NULL
);
