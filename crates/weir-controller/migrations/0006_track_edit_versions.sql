-- The version at which each field of the directory was last set. Restoring an older dump leaves a stale table.
DROP TABLE IF EXISTS edit_versions;
CREATE TABLE edit_versions (
    field TEXT NOT NULL PRIMARY KEY,
    version BIGINT NOT NULL
);
