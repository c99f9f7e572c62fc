/* The loop that touches every record of an etcd log segment. `wal.py` says what they mean. */

#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <stdbool.h>
#include <stdint.h>
#include <string.h>

enum { METADATA = 1, ENTRY, STATE, CRC, SNAPSHOT };
enum { TYPE_TAG = 0x08, CRC_TAG = 0x10, DATA_TAG = 0x1A };

typedef struct { uint64_t kind, crc; const uint8_t *data; uint64_t size; } Record;

static bool take_field(const uint8_t **at, const uint8_t *end, uint8_t tag, uint64_t *value) {
    if (*at == end || *(*at)++ != tag) return false;
    *value = 0;
    for (int shift = 0; *at < end && shift < 64; shift += 7) {
        *value |= (uint64_t)(**at & 0x7F) << shift;
        if (*(*at)++ < 0x80) return true;
    }
    return false;
}

/* etcd writes the fields in order, and may leave out only the data. */
static bool parse(const uint8_t *at, const uint8_t *end, Record *record) {
    record->size = 0;
    if (!take_field(&at, end, TYPE_TAG, &record->kind) || !take_field(&at, end, CRC_TAG, &record->crc)) return false;
    if (at < end && !take_field(&at, end, DATA_TAG, &record->size)) return false;
    record->data = at;
    return record->size == (uint64_t)(end - at) && record->kind >= METADATA && record->kind <= SNAPSHOT;
}

/* Appends the record, if there is one, and forgets it. */
static bool hand_over(PyObject *records, Record *record) {
    if (!record->kind) return true;
    PyObject *pair = Py_BuildValue("iy#", (int)record->kind, record->data, (Py_ssize_t)record->size);
    bool done = pair && PyList_Append(records, pair) == 0;
    Py_XDECREF(pair);
    record->kind = 0;
    return done;
}

static PyObject *walk(PyObject *self, PyObject *args) {
    Py_buffer buffer;
    long long crc;
    PyObject *extend, *result = NULL;
    if (!PyArg_ParseTuple(args, "y*LO", &buffer, &crc, &extend)) return NULL;
    PyObject *records = PyList_New(0);
    const uint8_t *start = buffer.buf, *at = start, *end = start + buffer.len;
    Record record, entry = {0}, state = {0};
    bool failed = false;
    if (!records) goto out;
    while (end - at >= 8) {
        uint64_t length;
        memcpy(&length, at, 8); /* little-endian, like every supported CPU */
        uint64_t size = length & ((1ull << 56) - 1), padded = size + (length >> 56 & 7);
        if ((failed = padded % 8) || padded > (uint64_t)(end - at - 8)) break;
        if ((failed = !parse(at + 8, at + 8 + size, &record))) break;
        long long rolled = record.crc;
        if (crc >= 0 || record.kind != CRC) {
            PyObject *sum = PyObject_CallFunction(extend, "Ly#", crc < 0 ? 0 : crc, record.data, (Py_ssize_t)record.size);
            if (!sum) goto out;
            rolled = PyLong_AsLongLong(sum);
            Py_DECREF(sum);
            if (PyErr_Occurred()) goto out;
        }
        if ((failed = record.crc > UINT32_MAX || (uint64_t)rolled != record.crc)) break;
        crc = rolled;
        at += 8 + padded;
        if (record.kind == ENTRY) entry = record;
        else if (record.kind == STATE) state = record;
        else if (!hand_over(records, &state) || !hand_over(records, &record)) goto out;
    }
    if (hand_over(records, &state) && hand_over(records, &entry))
        result = Py_BuildValue("OnLO", records, (Py_ssize_t)(at - start), crc, failed ? Py_True : Py_False);
out:
    Py_XDECREF(records);
    PyBuffer_Release(&buffer);
    return result;
}

static PyMethodDef methods[] = {{"walk", walk, METH_VARARGS, NULL}, {NULL}};
static struct PyModuleDef module = {PyModuleDef_HEAD_INIT, "_frames", NULL, 0, methods};

PyMODINIT_FUNC PyInit__frames(void) { return PyModule_Create(&module); }
