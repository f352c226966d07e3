# Text scores and terms differed from MongoDB's

Found by a tester of reports (a model), in eleven cases. No stored term changes.

| Case | Cause | Fix |
|---|---|---|
| No score after `$unionWith`, or for a view's search | References were replaced in one pipeline, before views were known | A generated stage marks where the input must have its score. The stages that are prepended later keep the score up to it. |
| A search of a view with an empty pipeline failed | The router looked for the view's text index | It binds the index once the view is expanded |
| `$jsonSchema` saw the hidden field | | The rewrite gives it a form that ignores that field. A shard of release 0.3.0 refuses that form. |
| The score 0 for a match of another `$or` branch | | Only a match of the search has a score |
| The score in an exclusion, or in a field named `pipeline` | It became a computed field; every such name was taken for a join's | A `$set` follows the exclusion; only a join's pipeline is skipped |
| Words with 256 equal leading bytes matched each other | Terms were cut everywhere | Only the index cuts them |
| A tab before a hyphen excluded a word | | Only a space does |
| A text index on the field `language` found nothing | The field was always skipped | It is matched. New entries would be missing from existing indexes, so a search for a language's name on such an index scans instead. |

Russian `ё` still has the stems of `е`. That is the newer stemmer's intent, and changing it would invalidate stored terms, so it is a listed difference, and the script expects it.

## Test

`tests/regressions/reports/text_search_differs.py`, `upgrade/derived_index_entries.py`, and the views and unions in `tests/differential/text.test.js`.
