"""Planting bugs takes a second build, so here it is only checked that they still have their places."""

import plant


def test_every_bug_can_still_be_planted():
    assert plant.planted_sources()
