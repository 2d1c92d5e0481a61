"""Every scalar function, operator and cast gives what PostgreSQL gives, or is refused as `unsupported`."""
from postgres_oracle import postgres
from scalars import fuzz
from scalars.chains import fuzz_chains
from scalars.forms import FORMS
from scalars.rounds import PLACES


def test_scalars_agree_with_postgresql(cluster, postgres):
    agreed, refused, wrong = fuzz(cluster, postgres, seeds=range(8))
    assert not wrong, "\n".join(wrong)
    # Refusing, or failing, on every value would be no agreement.
    assert not [(form.name, place) for form in FORMS for place in PLACES if not agreed[form.name, place]]
    assert refused.total() < agreed.total() / 100


def test_operators_bind_as_in_postgresql(cluster, postgres):
    outcomes, wrong = fuzz_chains(cluster, postgres, seed=0, count=2000)
    assert not wrong, "\n".join(wrong)
    assert outcomes["refused"] < outcomes["agreed"] / 10
