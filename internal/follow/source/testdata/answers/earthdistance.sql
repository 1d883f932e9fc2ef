CREATE EXTENSION earthdistance CASCADE; SELECT setseed(0.5); CREATE TABLE sites (id serial PRIMARY KEY, lat float8, lng float8, spot point, place earth, box cube)
INSERT INTO sites (lat, lng) SELECT random() * 180 - 90, random() * 360 - 180 FROM generate_series(1, 20) UNION ALL SELECT 52.5 + random() / 10, 13.4 + random() / 10 FROM generate_series(1, 10) UNION ALL VALUES (0, 0), (0, 180), (90, 0), (-90, 5), (NULL, 1)
UPDATE sites SET spot = point(lng, lat), place = ll_to_earth(lat, lng), box = (ARRAY['(1,2),(3,0)', '1', '(0,0,1),(2,2,2)', '[(2),(-1)]', '1, 1, 0', '(2,1),(2,1)']::cube[])[1 + id % 6]
? SELECT *, ll_to_earth(lat, lng), latitude(place), longitude(place), earth_box(place, 5000), earth_box(place, 1e9), point(lng, lat), spot[0], spot[1], spot[2], to_json(spot), spot::text, earth(), gc_to_sec(lat * 1e5), sec_to_gc(lng * 1e5) FROM sites
? SELECT a.id, b.id, earth_distance(a.place, ll_to_earth(b.lat, b.lng)), a.spot <@> b.spot, a.spot <-> b.spot, a.place <-> b.place, earth_box(a.place, 4000) @> b.place FROM sites a, sites b
? SELECT a.box, b.box, a.box @> b.box, a.box <@ b.box, a.box && b.box, cube_distance(a.box, b.box) FROM sites a, sites b WHERE a.id < 7 AND b.id < 7
? SELECT cube_dim(box), cube_is_point(box), cube_ll_coord(box, 2), cube_ur_coord(box, 2), cube_enlarge(box, 0.5, 3), cube_enlarge(box, -1.2, 4), cube(box, 1), cube(box, 2, 1), cube(lat), cube(lat, lng), cube(ARRAY[lat, 1]), cube(ARRAY[lat], ARRAY[lng]) FROM sites WHERE id < 7
? SELECT id FROM sites WHERE earth_box(ll_to_earth(52.52, 13.405), 6000) @> ll_to_earth(lat, lng) AND earth_distance(ll_to_earth(52.52, 13.405), ll_to_earth(lat, lng)) < 6000 ORDER BY spot <-> '13.4, 52.5' LIMIT 3
? SELECT ' ( 1e3 , -0 ) '::point, '1,nan'::point
? SELECT '(1,2,3)'::point
? SELECT '(1),(2,3)'::cube
? SELECT earth_distance(cube(1), place) FROM sites
? SELECT earth_distance(place::cube, place) FROM sites
! cube ? SELECT box FROM sites ORDER BY box
! NaN ? SELECT ll_to_earth('NaN', 0)
! point ? SELECT spot + spot FROM sites
CREATE OR REPLACE FUNCTION earth() RETURNS float8 LANGUAGE sql IMMUTABLE AS 'SELECT 3958.7::float8'
! earth_distance ? SELECT earth_distance(place, place) FROM sites
