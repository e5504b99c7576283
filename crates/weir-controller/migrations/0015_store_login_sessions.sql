-- The refresh tokens that a provider has rotated, encrypted. Each device holds a copy, unless it has lost the reply.
CREATE TABLE IF NOT EXISTS login_sessions (
    name TEXT NOT NULL,
    generation BIGINT NOT NULL,
    sealed_session BYTEA NOT NULL,
    expires_at BIGINT NOT NULL,
    PRIMARY KEY (name, generation)
);
CREATE INDEX IF NOT EXISTS login_sessions_by_expiry ON login_sessions (expires_at);
