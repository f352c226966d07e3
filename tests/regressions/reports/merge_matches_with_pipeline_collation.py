"""Q1, Q10: $merge gives MongoDB's results, and a collection's default collation applies to its _id.

Trigger: the source and the target of $merge have different default collations, and two _id values
differ only in case. The control gives both collections the same collation.
"""

from recorded_answers import CASE_INSENSITIVE, check_answers

SIMPLE = {"locale": "simple"}
ADD_AMOUNT = [{"$set": {"amount": {"$add": ["$amount", "$$new.amount"]}}}]


def merge_payment(source_collation, target_collation, **merge_options):
    def list_balances(database):
        database.create_collection("payments", collation=source_collation)
        database.create_collection("balances", collation=target_collation)
        database.payments.insert_one({"code": "xK7", "amount": 5})
        database.balances.insert_one({"_id": "Xk7", "amount": 100})
        database.payments.aggregate(
            [
                {"$project": {"_id": "$code", "amount": 1}},
                {"$merge": {"into": "balances", **merge_options}},
            ]
        )
        return {balance["_id"]: balance["amount"] for balance in database.balances.find()}

    return list_balances


def make_cases(collation_for_simple_target, collation_for_case_insensitive_target):
    both_codes = {"Xk7": 100, "xK7": 5}
    to_simple = (collation_for_simple_target, SIMPLE)
    to_case_insensitive = (collation_for_case_insensitive_target, CASE_INSENSITIVE)
    return [
        (
            "simple target, keepExisting",
            merge_payment(*to_simple, whenMatched="keepExisting"),
            both_codes,
        ),
        ("simple target, pipeline", merge_payment(*to_simple, whenMatched=ADD_AMOUNT), both_codes),
        ("simple target, default modes", merge_payment(*to_simple), both_codes),
        (
            "case-insensitive target, pipeline and discard",
            merge_payment(*to_case_insensitive, whenMatched=ADD_AMOUNT, whenNotMatched="discard"),
            {"Xk7": 105},
        ),
        (
            "case-insensitive target, keepExisting",
            merge_payment(*to_case_insensitive, whenMatched="keepExisting"),
            {"Xk7": 100},
        ),
    ]


check_answers(make_cases(CASE_INSENSITIVE, SIMPLE), make_cases(SIMPLE, CASE_INSENSITIVE))
