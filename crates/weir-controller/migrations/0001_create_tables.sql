-- Every migration must be valid in both SQLite and PostgreSQL. BYTEA columns hold postcard values or hashes.

-- One row. Each write transaction updates it first, which serializes writes across replicas.
CREATE TABLE network (
    write_count BIGINT NOT NULL,
    heartbeat_count BIGINT NOT NULL,
    directory_version BIGINT NOT NULL
);
INSERT INTO network VALUES (0, 0, 0);

-- At most one row. It is apart from `network`, so that taking the lock does not rewrite the directory.
CREATE TABLE signed_state (
    sealed_authority BYTEA NOT NULL,
    directory BYTEA NOT NULL
);

-- Every directory that the current one descends from or has absorbed.
CREATE TABLE known_directories (
    digest BYTEA NOT NULL PRIMARY KEY
);

-- Directory versions that were signed to merge in another version.
CREATE TABLE merges (
    version BIGINT NOT NULL PRIMARY KEY,
    merged_version BIGINT NOT NULL
);

CREATE TABLE used_group_ids (
    id BIGINT NOT NULL PRIMARY KEY
);

-- The newest enrollment of each name. Revocations are in the directory.
CREATE TABLE enrollments (
    name TEXT NOT NULL PRIMARY KEY,
    kind TEXT NOT NULL,
    group_ids BYTEA NOT NULL,
    generation BIGINT NOT NULL,
    public_keys BYTEA NOT NULL,
    key_index BIGINT NOT NULL,
    expires_at BIGINT NOT NULL
);

-- The newest token of each name. It is used once an enrollment has its generation.
CREATE TABLE invitations (
    name TEXT NOT NULL PRIMARY KEY,
    kind TEXT NOT NULL,
    group_ids BYTEA NOT NULL,
    generation BIGINT NOT NULL,
    secret_hash BYTEA NOT NULL,
    expires_at BIGINT NOT NULL
);

CREATE TABLE audit_log (
    sequence BIGINT NOT NULL PRIMARY KEY,
    recorded_at BIGINT NOT NULL,
    actor TEXT NOT NULL,
    action TEXT NOT NULL,
    subject TEXT NOT NULL,
    detail TEXT NOT NULL
);
