import importlib
from pathlib import Path


def test_reuses_of_an_old_charge_do_not_try_every_key_since(monkeypatch):
    monkeypatch.syspath_prepend(Path(__file__).parents[2] / "verifier")
    verify = importlib.import_module("verify")
    keys, tried = {version: bytes([version]) for version in range(40)}, []
    monkeypatch.setattr(verify, "is_signed", lambda key, _, signature: tried.append(key) or key == signature)
    signed = {"format": 3, "release": {"catalog_version": 2}}
    for _ in range(100):
        assert verify.check_signer(keys, signed, keys[30]) is None
    assert len(tried) < 250
    assert verify.check_signer(keys, signed, keys[1]) is not None
    signed["release"]["catalog_version"] = 31
    assert "retired" in str(verify.check_signer(keys, signed, keys[30]))
