-- Times are milliseconds since the Unix epoch. SQLite keeps these tables in a file of their own.

-- One row for each stream. `outcome` is open, closed, reset or refused.
CREATE TABLE IF NOT EXISTS access_records (
    session_token BIGINT NOT NULL,
    stream_index BIGINT NOT NULL,
    session_id BIGINT NOT NULL,
    user_name TEXT NOT NULL,
    device TEXT NOT NULL,
    service TEXT NOT NULL,
    destination TEXT NOT NULL,
    connector TEXT NOT NULL,
    process BIGINT NOT NULL,
    started_at BIGINT NOT NULL,
    duration_ms BIGINT NOT NULL,
    outcome TEXT NOT NULL,
    reason TEXT NOT NULL,
    uploaded_bytes BIGINT NOT NULL,
    downloaded_bytes BIGINT NOT NULL,
    PRIMARY KEY (session_token, stream_index)
);
CREATE INDEX IF NOT EXISTS access_records_by_user ON access_records (user_name, started_at);
CREATE INDEX IF NOT EXISTS access_records_by_service ON access_records (service, started_at);
CREATE INDEX IF NOT EXISTS access_records_by_time ON access_records (started_at);
-- The streams that may reach into a period from long before it. A query must repeat both expressions exactly.
CREATE INDEX IF NOT EXISTS access_records_by_end ON access_records (
    (CASE WHEN outcome = 'open' THEN 140737488355328 ELSE started_at + duration_ms END), (started_at + 0)
) WHERE outcome = 'open' OR duration_ms >= 10000;

-- How far each process of each connector has delivered its entries.
CREATE TABLE IF NOT EXISTS access_sources (
    connector TEXT NOT NULL,
    process BIGINT NOT NULL,
    end_sequence BIGINT NOT NULL,
    complete_until BIGINT NOT NULL,
    is_final BIGINT NOT NULL,
    PRIMARY KEY (connector, process)
);

-- When each process started, and since when no other process of the connector has served. A process of version 0.3.0 has no row.
CREATE TABLE IF NOT EXISTS access_coverage (
    connector TEXT NOT NULL,
    process BIGINT NOT NULL,
    covered_since BIGINT NOT NULL,
    started_at BIGINT NOT NULL,
    PRIMARY KEY (connector, process)
);

-- Entries that a process has numbered and not delivered. With an empty `connector`, process 0 is what the row limit
-- has deleted, and process 1 what has expired.
CREATE TABLE IF NOT EXISTS access_gaps (
    connector TEXT NOT NULL,
    process BIGINT NOT NULL,
    first_sequence BIGINT NOT NULL,
    end_sequence BIGINT NOT NULL,
    started_at BIGINT NOT NULL,
    ended_at BIGINT NOT NULL,
    PRIMARY KEY (connector, process, first_sequence)
);

-- A process has repeated the openings of all its open streams after `sequence_number`, and before any later gap.
CREATE TABLE IF NOT EXISTS access_repetitions (
    connector TEXT NOT NULL,
    process BIGINT NOT NULL,
    sequence_number BIGINT NOT NULL,
    PRIMARY KEY (connector, process, sequence_number)
);

-- The newest report of each device on each topic: its release, its path to a site, and a few errors. The topic
-- `contact` has no report, and the time at which a connector last listed a session that has since gone.
CREATE TABLE IF NOT EXISTS client_reports (
    user_name TEXT NOT NULL,
    device TEXT NOT NULL,
    topic TEXT NOT NULL,
    site TEXT NOT NULL,
    recorded_at BIGINT NOT NULL,
    report BYTEA NOT NULL,
    PRIMARY KEY (user_name, device, topic)
);

-- The web console's logins. `id` is the hash of a cookie, and `expires_at` is in seconds.
CREATE TABLE IF NOT EXISTS console_sessions (
    id TEXT NOT NULL PRIMARY KEY,
    expires_at BIGINT NOT NULL
);

-- One row, with the number of logouts that `console_sessions` reflects.
CREATE TABLE IF NOT EXISTS console_logouts (
    id BIGINT NOT NULL PRIMARY KEY,
    logout_count BIGINT NOT NULL
);

-- One row, with the median clock of the relays and connectors, for the replicas that they do not poll.
CREATE TABLE IF NOT EXISTS node_time (
    id BIGINT NOT NULL PRIMARY KEY,
    unix_seconds BIGINT NOT NULL
);

-- The relays that cannot write their copy of the log, for the replicas that they do not poll. Only PostgreSQL has rows.
CREATE TABLE IF NOT EXISTS unwritable_copies (
    name TEXT NOT NULL PRIMARY KEY,
    -- In Unix seconds, by the database's clock.
    seen_at BIGINT NOT NULL
);
