\set team least(random(0, :users / 10 - 1), random(0, :users / 10 - 1))
\set project :team * 4 + random_zipfian(0, 3, 1.2)
\set salt random(0, 1000000000)
\set document :project * 1000
INSERT INTO document_shares VALUES (id_of('document', :document), near(:team, :salt, 1)) ON CONFLICT DO NOTHING;
