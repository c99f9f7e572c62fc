"""A repeat of a submit is a read of its job."""

from tests.plain_http import Api, new_id


def test_a_submit_that_is_repeated_with_its_nonce_gives_the_job_as_it_is_now(cluster):
    api, job = Api(cluster), new_id()
    spec, nonce = {"shards": 2, "deadline_s": 600, "close": "hold"}, {"Clippool-Nonce": job}
    assert api("PUT", f"/v1/jobs/{job}", spec, headers=nonce).status == 201
    api.save(job, [0])
    again = api("PUT", f"/v1/jobs/{job}", spec, headers=nonce)
    assert (again.status, again.json["progress"]["coverage"]) == (201, 0.5)
