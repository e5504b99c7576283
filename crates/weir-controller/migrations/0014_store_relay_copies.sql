-- What each relay has saved. Behind a load balancer, a replica sees the polls of only some relays.
CREATE TABLE IF NOT EXISTS relay_copies (
    name TEXT NOT NULL PRIMARY KEY,
    -- Of the newest log entry that holds an admin's command.
    command_version BIGINT NOT NULL,
    directory_version BIGINT NOT NULL
);
