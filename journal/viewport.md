# A map's viewport, and points in areas

Topic: SQL and plans

## The problem

`check` refused an adopter's viewport in two forms, and a territory. It also called `ST_AsGeoJSON` of a polygon column supported, and the query then got `0A000`, because nodes read only points.

## That fault's whole kind

Two changes end it. Nodes now read and print every straight figure of two dimensions, with one parser in place of the one for points. And what still needs a point looks at its arguments' modifiers when it is planned, so `ST_Distance` of a `geometry(Polygon)`, or anything of a `geometry(PointZ)`, is refused by `check`. A column with no modifier can still meet a value that is refused. No plan can know that.

## PostGIS's own answers

Its source was read at 3.6.5 and at its head.

- `&&` compares boxes that are rounded outwards to single precision. So it holds for points up to 5e-7 outside an envelope at 5.3, where `ST_Contains` does not. A polygon's box is its outer ring's.
- A point is placed by winding numbers, which also gives rings that cross themselves their inside.
- Up to 3.6 the side of an edge is a rounded cross product. At the head it is exact.

| for a point within rounding of a slanted edge | outcome |
|---|---|
| Always the rounded product | Wrong after an upgrade of PostGIS. |
| Refuse whenever the product is near zero | Refuses corners and points of a grid, which are everyday. |
| Then try exact arithmetic too, and refuse only if the answers differ | Chosen. |

My first example for that refusal, (0.3, 0.6) on an edge from (0.1, 0.2) to (0.7, 1.4), gave equal answers. A search found (0.41, 0.665) on another. Telling the version of PostGIS would remove the refusal: the catalog's samples take only functions that give a `float8`.

`areas.sql` compares 7 relations of each point and area with PostGIS 3.6.3. A scan tests each row against one area, so the last 64 areas are kept parsed.

## Figures

`fanlight bench-features --only PostGIS --users 10`, one run of each size on three busy cores, in ms. A query ranges over a twentieth of the table.

| rows in range | query | first result | update | 1,000 rows change | PostgreSQL, with no GiST index |
|--:|---|--:|--:|--:|--:|
| 100 | viewport | 5.2 | 1.1 | 15 | 0.4 |
| 100 | territory | 6.0 | 1.1 | 14 | 0.6 |
| 10,000 | viewport | 7.1 | 5.1 | 28 | 11 |
| 10,000 | territory | 5.9 | 4.7 | 17 | 39 |

Both have `ORDER BY id LIMIT 20`, so a scan may end early. There is no index. A viewport over a large table needs a tenant or a region beside it.
