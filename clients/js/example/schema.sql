CREATE TABLE jobs (
  id      bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
  owner   text NOT NULL,
  title   text NOT NULL,
  address text NOT NULL,
  done    boolean NOT NULL DEFAULT false
);
GRANT SELECT ON jobs TO authenticated;
ALTER TABLE jobs ENABLE ROW LEVEL SECURITY;
CREATE POLICY own ON jobs USING (owner = auth.jwt() ->> 'sub');

INSERT INTO jobs (owner, title, address) VALUES
  ('ann', 'Burst pipe', '4 Mill Lane'), ('ann', 'Vault alarm', '1 Bank Street'), ('ann', 'Cut fibre', '9 Hill Road'),
  ('bob', 'Cold radiators', '27 Quay Side');
