-- Whether each of some words is a stop word, and what each of some texts is without accents. They are those in $1 and $2, and
-- those that the server's files list. Either answer is NULL if its dictionary is not the usual one. The third names those whose file could not be read.
WITH listed AS MATERIALIZED (SELECT * FROM fanlight.listed_words()), standard AS MATERIALIZED (SELECT name FROM fanlight.standard_searches)
SELECT
  (SELECT json_object_agg(word, cardinality(ts_lexize(d.oid::regdictionary, word)) = 0)
    FROM pg_ts_dict d, listed, unnest(array_cat($1::text[], stop_words)) word
    WHERE dictname = 'english_stem' AND d.oid < 16384 AND 'english' IN (TABLE standard)),
  (SELECT json_object_agg(word, coalesce((ts_lexize(d.oid::regdictionary, word))[1], word))
    FROM pg_ts_dict d, listed, unnest(array_append(accented, $2::text)) word
    WHERE dictname = 'unaccent' AND 'unaccent' IN (TABLE standard)),
  (SELECT json_object_agg(name, true) FROM listed, LATERAL (VALUES ('english', stop_words), ('unaccent', accented)) lists (name, words) WHERE words IS NULL)
