-- The newest report of each relay and connector. Restoring an older dump leaves these tables in place.
CREATE TABLE IF NOT EXISTS node_reports (
    name TEXT NOT NULL PRIMARY KEY,
    received_at BIGINT NOT NULL,
    report BYTEA NOT NULL
);

-- The newest list of each connector's sessions.
CREATE TABLE IF NOT EXISTS session_reports (
    name TEXT NOT NULL PRIMARY KEY,
    received_at BIGINT NOT NULL,
    report BYTEA NOT NULL
);
