from __future__ import annotations

from datetime import date, timedelta
from decimal import Decimal

import pandas as pd
import pytest
from conftest import Cluster

import ration

BY_SEX = "SELECT sex, COUNT(*) AS n FROM visits GROUP BY sex"


def test_a_huge_cost_gives_the_true_counts(client: ration.Client, visits: pd.DataFrame) -> None:
    frame = client.query(BY_SEX, start=date(2026, 12, 1), end=pd.Timestamp("2026-12-07"), rho=1000)
    truth = visits[visits["visit_date"] <= "2026-12-07"]["sex"].value_counts()
    assert list(frame.columns) == ["sex", "n", "n_low", "n_high"]
    assert dict(zip(frame["sex"], frame["n"], strict=True)) == {sex: truth.get(sex, 0) for sex in "FMX"}


def test_error_bounds_the_intervals_and_the_quote_gives_the_charge(client: ration.Client) -> None:
    quote = client.quote(BY_SEX, start="2026-12-08", end="2026-12-09", error=20)
    job = client.run(BY_SEX, start="2026-12-08", end="2026-12-09", error=20, reuse=False)
    frame = job.frame()
    assert quote.runs_now
    assert quote.cost == job.charged > 0
    assert (frame["n_high"] - frame["n"]).between(1, 20).all()
    assert frame.attrs["id"] == job.id


def test_a_price_names_its_slice_and_an_offer_is_in_the_unit_asked(client: ration.Client) -> None:
    sql = "SELECT COUNT(*) FROM scarce WHERE sex = 'F' AND visit_date = '2026-12-13'"
    offers = (client.quote(sql, error=1).offer for _ in range(100))  # a busy node may make none in time
    assert next(filter(None, offers)).error is not None
    quote = client.quote(sql, error=50)
    price = client.price(client.run(sql, error=50).id)
    assert price.slice is not None
    assert (price.cost, price.slice.column, price.slice.values) == (quote.cost, "sex", "F")
    assert price.part_of_cap == pytest.approx(float(price.cost / price.cap))
    assert "GROUP BY sex" in str(quote.hint)
    assert (client.budget("scarce")["written_off"] == 0).all()


def test_the_range_comes_from_where(client: ration.Client) -> None:
    sql = "SELECT COUNT(*) FROM visits WHERE visit_date >= '2026-12-03' AND visit_date < '2026-12-05'"
    client.query(sql, rho=Decimal("0.25"), reuse=False)
    mine = client.budget("visits")["mine"]
    assert mine[mine > 0].to_dict() == {pd.Timestamp("2026-12-03"): 0.25, pd.Timestamp("2026-12-04"): 0.25}


def test_an_id_gives_one_answer_and_one_charge(client: ration.Client) -> None:
    first, again = (
        client.run(BY_SEX, id="study:1", start="2026-12-01", end="2026-12-01", rho=1e-5, reuse=False)
        for _ in range(2)
    )
    assert first.raw == again.raw == client.job("study:1").raw
    assert client.budget("visits")["mine"].sum() == 1e-5
    assert list(client.jobs()["id"]) == ["study:1"]
    with pytest.raises(ration.RefusedError):
        client.run(BY_SEX, id="study:1", start="2026-12-01", end="2026-12-02", rho=1e-5)


def test_a_waiting_job_says_why_and_can_be_cancelled(client: ration.Client) -> None:
    job = client.submit("SELECT COUNT(*) FROM scarce", start="2026-12-14", end="2026-12-14", rho=0.99)
    assert job.state == "waiting"
    with pytest.raises(ration.NotAnsweredError, match="2026-12-14"):
        job.frame()
    assert client.cancel(job.id).state == "cancelled"
    assert client.job(job.id).state == "cancelled"


def test_a_job_out_of_patience_is_not_answered(client: ration.Client) -> None:
    with pytest.raises(ration.NotAnsweredError):
        client.query(
            "SELECT COUNT(*) FROM scarce",
            start="2026-12-14",
            end="2026-12-14",
            rho=0.99,
            patience=timedelta(seconds=1.5),
        )
    assert client.budget("scarce")["mine"].sum() == 0


def test_a_refusal_points_at_the_place(client: ration.Client) -> None:
    with pytest.raises(ration.RefusedError) as refusal:
        client.query("SELECT * FROM visits", start="2026-12-01", end="2026-12-01", rho=1)
    assert refusal.value.reason.position == len("SELECT *")


def test_a_dry_run_is_free(client: ration.Client) -> None:
    frame = client.dry_run(BY_SEX, start="2026-12-01", end="2026-12-07", rho=1)
    assert list(frame["sex"]) == ["F", "M", "X"]
    assert client.budget("visits")["mine"].sum() == 0
    assert client.jobs().empty


@pytest.mark.parametrize("rho", [float("nan"), float("inf"), "1,5"])
def test_a_cost_must_be_a_number(client: ration.Client, rho: float | str) -> None:
    with pytest.raises(ValueError, match="rho must be a number"):
        client.query(BY_SEX, rho=rho)


def test_settings_come_from_the_environment(
    cluster: Cluster, token: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("RATION_URL", ", ".join(cluster.urls))
    monkeypatch.setenv("RATION_TOKEN", token)
    assert len(ration.Client().budget("visits", "2026-12-02", "2026-12-04")) == 3
