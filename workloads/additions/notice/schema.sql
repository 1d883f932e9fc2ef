CREATE TABLE notices (
  id        int     PRIMARY KEY,
  published boolean NOT NULL,
  message   text    NOT NULL,
  revision  int     NOT NULL,
  posted_at timestamptz NOT NULL DEFAULT now()
);
GRANT SELECT ON notices TO authenticated;
ALTER TABLE notices ENABLE ROW LEVEL SECURITY;
CREATE POLICY published ON notices FOR SELECT USING (published);
