\set team least(random(0, :users / 10 - 1), random(0, :users / 10 - 1))
\set project :team * 4 + random_zipfian(0, 3, 1.2)
\set document :project * 1000 + 7 * random(0, 1)
UPDATE documents SET updated_at = now() WHERE id = id_of('document', :document);
