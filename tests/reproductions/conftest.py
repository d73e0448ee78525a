"""Runs the tests side by side, each in a sandbox, and marks those of open bugs.

A test takes no fixtures, and its parameters are JSON values.
"""

import concurrent.futures
import os
import threading

import pytest

from testbed.open_bugs import SUITE_DIRECTORY, read_intermittent_tests, read_open_bugs, read_table
from testbed.outcome import BugReproduced
from testbed.sandbox import Result, run_in_sandbox

MEMORY_PER_JOB = 3 << 30
RESULT_KEY = pytest.StashKey[concurrent.futures.Future[Result]]()


def pytest_addoption(parser):
    parser.addoption("--jobs", type=int, default=3,
                     help="the number of tests that run at once, if memory allows")
    parser.addoption("--control", action="store_true",
                     help="leave out each test's trigger, so that every test must pass")
    parser.addoption("--store-durations", action="store_true",
                     help="update durations.txt, by which the longest tests start first")


def pytest_configure(config):
    if config.getoption("numprocesses", None):
        raise pytest.UsageError("use --jobs instead of --numprocesses")
    config.addinivalue_line("markers", "no_control: has no trigger that --control could leave out")


def read_durations():
    return {name: int(seconds) for name, seconds in read_table("durations.txt")}


def list_own_items(items):
    return [item for item in items if item.path.is_relative_to(SUITE_DIRECTORY)]


def is_skipped(item):
    return item.get_closest_marker("skip") or any(
        mark.args[0] for mark in item.iter_markers("skipif"))


def pytest_collection_modifyitems(config, items):
    open_bugs = {} if config.getoption("control") else read_open_bugs()
    intermittent_tests = read_intermittent_tests()
    for item in list_own_items(items):
        if os.geteuid() != 0:
            item.add_marker(pytest.mark.skip(reason="needs root"))
        if config.getoption("control") and item.get_closest_marker("no_control"):
            item.add_marker(pytest.mark.skip(reason="has no control form"))
        if bug_id := open_bugs.get(item.name) or open_bugs.get(item.originalname):
            is_strict = intermittent_tests.isdisjoint((item.name, item.originalname))
            item.add_marker(pytest.mark.xfail(reason=bug_id, raises=BugReproduced,
                                              strict=is_strict))


@pytest.hookimpl(hookwrapper=True)
def pytest_runtestloop(session):
    """Start all tests in a pool, the longest first. pytest then collects the results in order."""
    options, durations = session.config.option, read_durations()
    items = [item for item in list_own_items(session.items) if not options.collectonly
             and not session.testsfailed and not is_skipped(item)]
    memory_size = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")
    pool = concurrent.futures.ThreadPoolExecutor(
        max(1, min(options.jobs, memory_size // MEMORY_PER_JOB)))
    stopping = threading.Event()
    try:
        for item in sorted(items, key=lambda item: -durations.get(item.name, 60)):
            arguments = item.callspec.params if hasattr(item, "callspec") else {}
            item.stash[RESULT_KEY] = pool.submit(run_in_sandbox, item.module.__name__,
                                                 item.originalname, arguments, options.control,
                                                 stopping)
        yield
    finally:
        stopping.set()
        pool.shutdown(cancel_futures=True)
    if options.store_durations:
        durations |= {item.name: round(item.stash[RESULT_KEY].result().duration_s)
                      for item in items}
        (SUITE_DIRECTORY / "durations.txt").write_text(
            "# Seconds for each test. Written by --store-durations.\n"
            + "".join(f"{name} {seconds}\n" for name, seconds in sorted(durations.items())))


@pytest.hookimpl(tryfirst=True)
def pytest_pyfunc_call(pyfuncitem):
    __tracebackhide__ = True
    if RESULT_KEY not in pyfuncitem.stash:
        return None
    result = pyfuncitem.stash[RESULT_KEY].result()
    print(result.output)
    if result.kind == "skipped":
        pytest.skip(result.message)
    if result.kind == "reproduced":
        raise BugReproduced(result.message)
    if result.kind != "passed":
        pytest.fail(result.message, pytrace=False)
    return True


@pytest.hookimpl(hookwrapper=True, tryfirst=True)
def pytest_runtest_makereport(item, call):
    """Report the time in the sandbox, and what an expected failure has observed."""
    report = (yield).get_result()
    future = item.stash.get(RESULT_KEY, None)
    if call.when == "call" and future and future.done() and not future.exception():
        report.duration = future.result().duration_s
        if call.excinfo and call.excinfo.errisinstance(BugReproduced):
            if hasattr(report, "wasxfail"):
                report.wasxfail += f": {call.excinfo.value}"
            else:
                report.longrepr = f"the bug shows: {call.excinfo.value}"
