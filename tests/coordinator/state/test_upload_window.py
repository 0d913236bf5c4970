import math

import pytest

from joulefed.coordinator.state.upload_backlog import UploadBacklog
from joulefed.coordinator.state.upload_window import (
    EFFICIENT_BATCH_COUNT,
    INITIAL_WINDOW_BYTES,
    MAX_ARRIVAL_S,
    MAX_DECREASE,
    MAX_WINDOW_BYTES,
    MIN_COUNTED_UPLOAD_COUNT,
    Upload,
    UploadWindow,
)
from joulefed.protocol.messages import MAX_GATEWAYS_PER_FARM

SIZE_BYTES = 2**16
WINDOW_COUNT = INITIAL_WINDOW_BYTES // SIZE_BYTES
UNLIMITED = 1e12


def fill_window(count, size_bytes=SIZE_BYTES):
    window = UploadWindow()
    for key in range(count):
        window.add_waiting(Upload(key, key, size_bytes, 1))
    return window


def commit_uploads(window, uploads, arrived_at_s, latency_s):
    for upload in uploads:
        window.record_arrival(upload, arrived_at_s)
    for upload in uploads:
        window.record_reply(upload, 0.3, arrived_at_s + latency_s)


def test_requests_of_one_farm_are_no_backlog():
    window = UploadWindow()
    for key in range(1000):
        window.add_waiting(Upload(key, key % MAX_GATEWAYS_PER_FARM, SIZE_BYTES, 1))
    assert not window.has_backlog(0.0)
    assert fill_window(MAX_GATEWAYS_PER_FARM + 1).has_backlog(0.0)


def test_batches_with_a_late_commit_are_a_backlog():
    window = UploadWindow()
    for key in range(100):
        window.record_arrival(Upload(key, key, SIZE_BYTES, 1), 0.0)
    assert [window.has_backlog(now_s) for now_s in (1.0, 5.0)] == [False, True]


def test_most_updates_per_byte_go_first_and_a_new_attempt_replaces_its_predecessor():
    window = UploadWindow()
    for key, size_bytes, update_count in ("a", 100, 1), ("b", 100, 5), ("c", 10, 1), ("b", 100, 5):
        window.add_waiting(Upload(key, ord(key), size_bytes, update_count))
    assert [upload.key for upload in window.admit_uploads(UNLIMITED, 0.0)] == ["c", "b", "a"]


def test_repeated_requests_of_one_gateway_follow_the_first_of_another():
    window = UploadWindow()
    window.add_waiting(Upload("false", 0, 100, 4096))
    list(window.admit_uploads(UNLIMITED, 0.0))
    for upload in Upload("false", 0, 100, 4096), Upload("other", 0, 100, 4096), Upload("true", 1, 100, 1):
        window.add_waiting(upload)
    assert next(window.admit_uploads(UNLIMITED, 0.0)).key == "true"


def test_admissions_keep_to_the_rate():
    window = fill_window(1000)
    for tick in range(1000):
        commit_uploads(window, list(window.admit_uploads(10 * SIZE_BYTES, tick / 100)), tick / 100, 0.0)
    assert 1000 - len(window.uploads) == pytest.approx(100, abs=2)


def test_batch_above_the_window_is_still_admitted():
    window = fill_window(5, 2 * INITIAL_WINDOW_BYTES)
    assert len(list(window.admit_uploads(UNLIMITED, 0.0))) == MIN_COUNTED_UPLOAD_COUNT
    assert window.get_admission_time() == math.inf


def test_window_grows_to_its_limit_with_prompt_commits_and_shrinks_with_late_ones():
    window = fill_window(10_000)
    for now_s in range(12):
        commit_uploads(window, list(window.admit_uploads(UNLIMITED, now_s)), now_s, 0.1)
    assert window.window_bytes == MAX_WINDOW_BYTES
    commit_uploads(window, list(window.admit_uploads(UNLIMITED, 20.0)), 20.0, 5.0)
    assert window.window_bytes == pytest.approx((1 - MAX_DECREASE) * MAX_WINDOW_BYTES)


@pytest.mark.parametrize(("delayed_count", "is_link_full"), [(0, False), (4, False), (8, True), (10, True)])
def test_late_commits_leave_room_for_full_segments_unless_the_link_is_full(delayed_count, is_link_full):
    window = UploadWindow()
    for now_s in range(0, 150, 5):
        for key in range(500):
            window.add_waiting(Upload(key, key, SIZE_BYTES, 1))
        uploads = list(window.admit_uploads(UNLIMITED, now_s))
        for index in range(10):
            window.record_link_state(0.02 * (index < delayed_count), now_s + index / 2)
        commit_uploads(window, uploads, now_s, 5.0)
    assert len(uploads) < WINDOW_COUNT / 2 if is_link_full else len(uploads) > 3 * WINDOW_COUNT


@pytest.mark.parametrize(("queue_s", "expected_count"), [(0.0, EFFICIENT_BATCH_COUNT), (0.2, 0)])
def test_full_window_grows_before_any_reply_unless_the_link_has_a_queue(queue_s, expected_count):
    window = fill_window(1000)
    for tick in range(6):
        for upload in list(window.admit_uploads(UNLIMITED, tick / 2)):
            window.record_arrival(upload, tick / 2)
        window.record_link_state(queue_s, tick / 2)
    assert max(window.window_bytes / SIZE_BYTES, WINDOW_COUNT) == max(expected_count, WINDOW_COUNT)


def test_short_queue_shrinks_only_the_larger_of_two_windows():
    windows = fill_window(2000), fill_window(2000)
    windows[1].window_bytes = MAX_WINDOW_BYTES
    for window in windows:
        list(window.admit_uploads(UNLIMITED, 0.0))
        window.record_link_state(0.03, 0.5)
    assert windows[0].window_bytes >= INITIAL_WINDOW_BYTES
    assert windows[1].window_bytes < MAX_WINDOW_BYTES


@pytest.mark.parametrize(
    ("window_bytes", "threshold_s"),
    [(MAX_WINDOW_BYTES, 0.01), (MAX_WINDOW_BYTES / 2, 0.02), (INITIAL_WINDOW_BYTES, 0.04)],
)
@pytest.mark.parametrize("factor", [0.9, 1.1])
def test_full_window_shrinks_just_above_its_queue_threshold(window_bytes, threshold_s, factor):
    window = fill_window(2000)
    window.window_bytes = window_bytes
    list(window.admit_uploads(UNLIMITED, 0.0))
    window.record_link_state(factor * threshold_s, 0.5)
    assert (window.window_bytes < window_bytes) == (factor > 1)


def test_rate_counts_the_real_sizes_of_batches_that_were_sealed_after_their_admission():
    window = fill_window(2)
    (upload,) = window.admit_uploads(SIZE_BYTES, 0.0)
    estimated_s = window.get_admission_time()
    for key in ("first model", "second model"):
        window.end_reservation(upload.key)
        window.record_arrival(Upload(key, 0, SIZE_BYTES // 4, 1), 0.1)
    assert window.get_admission_time() == pytest.approx(estimated_s - 0.5)
    assert upload.key not in window.uploads


def test_gap_between_reports_grows_with_a_backlog_and_ends_with_it():
    backlog = UploadBacklog()
    gaps_s = []
    for now_s in (0.0, 0.5, 1.5, 3.0, 4.0, 5.0, 6.0, 20.0):
        backlog.record_backlog(now_s)
        gaps_s.append(backlog.choose_report_gap(now_s))
        assert backlog.choose_report_gap(now_s + 2) == 0
    assert gaps_s == [0, 0, 1.5, 3, 4, 5, 5, 0]


def test_unused_window_does_not_grow():
    window = UploadWindow()
    for now_s in range(100):
        commit_uploads(window, [Upload(now_s, 0, SIZE_BYTES, 1)], now_s, 0.0)
    assert window.window_bytes == INITIAL_WINDOW_BYTES


@pytest.mark.parametrize(("queue_s", "expected_count"), [(0.009, WINDOW_COUNT), (0.011, 22), (0.041, 0)])
def test_slow_uploads_make_room_only_if_the_link_has_no_queue(queue_s, expected_count):
    """The 22 admissions are only the growth of a small window, which tolerates a queue of 0.04 s."""
    window = fill_window(1000)
    assert len(list(window.admit_uploads(UNLIMITED, 0.0))) == WINDOW_COUNT
    window.record_link_state(queue_s, 5.0)
    assert len(list(window.admit_uploads(UNLIMITED, 5.0))) == expected_count


def test_batches_that_were_not_admitted_fill_the_window():
    window = fill_window(1)
    for key in range(1, EFFICIENT_BATCH_COUNT + 1):
        window.record_arrival(Upload(key, 0, SIZE_BYTES, 1), 0.0)
    window.record_link_state(0.0, 5.0)
    assert window.get_admission_time() == math.inf


def test_admitted_batch_that_never_arrives_is_forgotten():
    window = fill_window(3)
    list(window.admit_uploads(UNLIMITED, 0.0))
    window.record_link_state(0.02, MAX_ARRIVAL_S + 1)
    assert not window.uploads
