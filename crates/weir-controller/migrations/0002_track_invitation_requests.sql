-- A large invitation request commits in batches. It is listed here until its last batch has.
CREATE TABLE unfinished_requests (
    id BIGINT NOT NULL PRIMARY KEY
);
ALTER TABLE invitations ADD COLUMN request_id BIGINT NOT NULL DEFAULT 0;
