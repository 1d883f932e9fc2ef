-- Only a primary key determines the other columns, whatever identifies a row in the log.
CREATE TABLE coded (id int PRIMARY KEY, code int NOT NULL UNIQUE, label text)
ALTER TABLE coded REPLICA IDENTITY USING INDEX coded_code_key
INSERT INTO coded VALUES (1, 10, 'a'), (2, 20, 'b')
? SELECT label, count(*) FROM coded GROUP BY code
? SELECT label, code, count(*) FROM coded GROUP BY id ORDER BY id
ALTER TABLE coded DROP CONSTRAINT coded_pkey
? SELECT label FROM coded GROUP BY id
? SELECT label FROM coded GROUP BY code
ALTER TABLE coded ADD PRIMARY KEY (id) DEFERRABLE
? SELECT label FROM coded GROUP BY id
CREATE TABLE parted (id int PRIMARY KEY, label text) PARTITION BY RANGE (id)
CREATE TABLE low PARTITION OF parted FOR VALUES FROM (0) TO (10)
CREATE TABLE high PARTITION OF parted FOR VALUES FROM (10) TO (20)
INSERT INTO parted VALUES (1, 'a'), (11, 'b')
? SELECT p.label, count(*) FROM parted p, coded GROUP BY p.id ORDER BY p.id
? SELECT id FROM parted GROUP BY label
