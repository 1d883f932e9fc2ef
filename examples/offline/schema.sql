CREATE TABLE jobs (
  id    bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
  owner text NOT NULL,
  title text NOT NULL
);
GRANT SELECT ON jobs TO authenticated;
ALTER TABLE jobs ENABLE ROW LEVEL SECURITY;
CREATE POLICY own ON jobs USING (owner = auth.jwt() ->> 'sub');

INSERT INTO jobs (owner, title) VALUES ('ann', 'Burst pipe'), ('ann', 'Bank vault alarm'), ('bob', 'Cold radiators');
