"""Q1, Q15, Q17: $text and its score give MongoDB's results.

Each case names its trigger. The control runs the nearest queries without it.
"""

from recorded_answers import TEXT_SCORE, check_answers

LONG_PREFIX = "x" * 300
SET_SCORE = {"$project": {"score": TEXT_SCORE}}


def make_search(words):
    return {"$match": {"$text": {"$search": words}}}


def run_pipeline(pipeline, collection_name="claims"):
    def list_results(database):
        database.claims.create_index([("title", "text")])
        database.claims.create_index("depot")
        database.claims.insert_many(
            [{"_id": 1, "title": "wet box", "depot": 1}, {"_id": 2, "title": "lost", "depot": 2}]
        )
        database.create_collection("wet_claims", viewOn="claims", pipeline=[make_search("wet")])
        database.create_collection("all_claims", viewOn="claims", pipeline=[])
        return sorted(
            database[collection_name].aggregate(pipeline), key=lambda result: result["_id"]
        )

    return list_results


def search_titles(titles, words, field="title", **index_options):
    def list_ids(database):
        database.claims.create_index([(field, "text")], **index_options)
        database.claims.insert_many(
            [{"_id": index, field: title} for index, title in enumerate(titles)]
        )
        return sorted(claim["_id"] for claim in database.claims.find({"$text": {"$search": words}}))

    return list_ids


WET = make_search("wet")
WET_SCORE = {"_id": 1, "score": 0.75}
HAS_TWO_FIELDS = [{"$project": {"depot": 1}}, {"$match": {"$jsonSchema": {"maxProperties": 2}}}]

check_answers(
    [
        (
            "the score of a search in $unionWith",
            run_pipeline(
                [
                    WET,
                    {"$unionWith": {"coll": "claims", "pipeline": [make_search("lost")]}},
                    SET_SCORE,
                ]
            ),
            [WET_SCORE, {"_id": 2, "score": 1.1}],
        ),
        (
            "$jsonSchema before the score is read",
            run_pipeline([WET, *HAS_TWO_FIELDS, SET_SCORE]),
            [WET_SCORE],
        ),
        (
            "the score of a match of another $or branch",
            run_pipeline([{"$match": {"$or": [WET["$match"], {"depot": 2}]}}, SET_SCORE]),
            [WET_SCORE, {"_id": 2}],
        ),
        (
            "the score in an exclusion",
            run_pipeline([WET, {"$project": {"score": TEXT_SCORE, "title": 0}}]),
            [{"_id": 1, "depot": 1, "score": 0.75}],
        ),
        (
            "the score in a field named 'pipeline'",
            run_pipeline([WET, {"$project": {"pipeline": TEXT_SCORE}}]),
            [{"_id": 1, "pipeline": 0.75}],
        ),
        ("the score of a view's search", run_pipeline([SET_SCORE], "wet_claims"), [WET_SCORE]),
        (
            "a search of a view with an empty pipeline",
            run_pipeline([WET, SET_SCORE], "all_claims"),
            [WET_SCORE],
        ),
        (
            "words with 300 equal leading bytes",
            search_titles([LONG_PREFIX + "a", LONG_PREFIX + "b"], LONG_PREFIX + "a"),
            [0],
        ),
        ("a tab before a hyphen", search_titles(["wet box", "wet"], "wet\t-box"), [0, 1]),
        (
            "the Russian letter yo, a listed difference: MongoDB's older stemmer finds only [1]",
            search_titles(["ёлки", "елки"], "елки", default_language="russian"),
            [0, 1],
        ),
        (
            "an index on the field 'language'",
            search_titles(["spanish", "french"], "spanish", field="language"),
            [0],
        ),
    ],
    [
        ("the score", run_pipeline([WET, SET_SCORE]), [WET_SCORE]),
        (
            "$jsonSchema without a score",
            run_pipeline([WET, *HAS_TWO_FIELDS]),
            [{"_id": 1, "depot": 1}],
        ),
        (
            "words with 200 equal leading bytes",
            search_titles(["x" * 200 + "a", "x" * 200 + "b"], "x" * 200 + "a"),
            [0],
        ),
        ("a space before a hyphen", search_titles(["wet box", "wet"], "wet -box"), [1]),
        ("an index on another field", search_titles(["spanish", "french"], "spanish"), [0]),
    ],
)
