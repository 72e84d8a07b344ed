-- The highest fencing token that has claimed the database, in one row.
CREATE TABLE fence (token BIGINT NOT NULL);
INSERT INTO fence VALUES (0);

CREATE TABLE ledger (id INTEGER PRIMARY KEY, token BIGINT NOT NULL, leader TEXT NOT NULL);
