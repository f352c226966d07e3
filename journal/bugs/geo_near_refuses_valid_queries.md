# `$geoNear` refused valid queries

Found by a tester of reports (a model).

| Query | Cause | Fix |
|---|---|---|
| `near` is a variable of `$lookup` | The syntax check gives each variable the value 1 | That check takes any point for such a `near` |
| On a view with an empty pipeline | The expanded `$match` was checked as if a client had written it | Such a view leaves the plan as it is |
| A point without `type`, or with another | It was parsed as any GeoJSON object | Only its coordinates are read, also for `$near` |
| No `key`, with a `2d` and a `2dsphere` index | Two fields were ambiguous | The `2d` index is preferred |

## Test

`tests/regressions/reports/geo_near_refuses_valid_queries.py`.
