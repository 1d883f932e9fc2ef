-- The elements are small multiples of a quarter, so that no sum depends on the order that pgvector's compiler chose.
CREATE EXTENSION vector; CREATE TABLE docs (id serial PRIMARY KEY, embedding vector(23), other vector); INSERT INTO docs (embedding) SELECT ARRAY(SELECT (n * i * 7919 % 41 - 20) / 4.0 FROM generate_series(1, 23) i) FROM generate_series(1, 12) n; INSERT INTO docs (embedding) VALUES (array_fill(0, '{23}')), (NULL)
UPDATE docs SET other = ARRAY(SELECT (random() - 0.5) * 10 ^ (i % 30 - 18 + id) FROM generate_series(1, 300) i)
? SELECT a.id, b.id, a.embedding <-> b.embedding, a.embedding <=> b.embedding, a.embedding <#> b.embedding, l2_distance(a.embedding, b.embedding), inner_product(a.embedding, b.embedding), 1 - cosine_distance(a.embedding, b.embedding) FROM docs a, docs b
? SELECT *, other::real[], other::text::vector, other::real[]::float8[]::vector, vector_dims(other), to_json(embedding) FROM docs
? SELECT id FROM docs ORDER BY embedding <=> (SELECT embedding FROM docs WHERE id = 3), id LIMIT 4
? SELECT ' [ 1.50, -0 ,1e-46, 1e6] '::vector, ARRAY[1, 2]::vector(2), ARRAY[0.1]::vector, '[1,2]'::vector(2) <-> '[4,6]'
? SELECT '[1,2]'::vector(3)
? SELECT embedding <-> '[1]' FROM docs
? SELECT '[]'::vector
? SELECT '[1,]'::vector
? SELECT '[NaN]'::vector
? SELECT '[1e39]'::vector
? SELECT ARRAY[1, NULL]::vector
CREATE FUNCTION matches(query vector(23), threshold float, most int) RETURNS TABLE (id int, similarity float) LANGUAGE plpgsql AS $$ BEGIN RETURN QUERY SELECT docs.id, 1 - (embedding <=> query) FROM docs WHERE 1 - (embedding <=> query) > threshold ORDER BY embedding <=> query LIMIT most; END $$
CREATE VIEW cast_ones AS SELECT ARRAY[id, 1]::vector(2) <-> '[0,1]' AS apart, embedding::real[] FROM docs
? SELECT m.* FROM docs, matches(embedding, 0, 3) m WHERE docs.id = 2
? TABLE cast_ones
! halfvec ? SELECT embedding::halfvec FROM docs
! avg ? SELECT avg(embedding) FROM docs
