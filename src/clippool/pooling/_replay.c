/* Repeats the calls that `recording.py` saw a function make. `fused.py` says why. It holds no rule of the estimator.

   A step is one call, from registers and constants to a register. If `_passes.h` has a loop for it, the result stays in
   scratch memory, and becomes an object only when a real call needs one. A step that does not give what it gave when it
   was recorded leads to the steps of another recording, or ends the replay. */

#define PY_SSIZE_T_CLEAN
#include <Python.h>

#include "_passes.h"

typedef enum { SOMETHING, NOTHING, YES, NO } Outcome; /* as in `recording.py` */

typedef struct {
    PyObject *object; /* if set, it alone counts */
    Value value;
} Register;

typedef struct Step {
    struct Step *next, *otherwise;
    const Pass *pass;
    PyObject *call, *names; /* of the keyword arguments, which come last */
    Py_hash_t key;
    short target, count, outcome;
    struct { PyObject *constant; int source; } arguments[];
} Step;

typedef struct {
    PyObject_HEAD
    Step *first;
    int registers;
} Paths;

/* How numpy's structs begin, which is part of its stable ABI. So building this needs no numpy. */
typedef struct { PyObject_HEAD PyTypeObject *scalar; char kind, code, byte_order; } DType;
typedef struct { PyObject_HEAD char *data; int axes; Py_ssize_t *shape, *strides; PyObject *base; DType *dtype; } Array;

static PyObject *ndarray, *empty, *scalars[ELEMENT + 1], *dtypes[ELEMENT + 1];

/* ---- Registers ---- */

static void *spare_cells; /* a stack, so that the next array goes where the processor's cache last was */

static double *take_cells(void) {
    void *cells = spare_cells;
    if (!cells)
        return aligned_alloc(64, sizeof converted[0]);
    return memcpy(&spare_cells, cells, sizeof cells), cells;
}

static void give_back(double *cells) {
    if (cells)
        spare_cells = memcpy(cells, &spare_cells, sizeof(void *));
}

static inline void clear(Register *own) {
    if (own->object)
        Py_DECREF(own->object);
    else
        give_back(own->value.cells);
}

static inline int element_of(void *type) { return type == scalars[FLOAT] ? FLOAT : type == scalars[BOOL] ? BOOL : type == scalars[INT] ? INT : 0; }

/* False for an object that no pass takes. */
static inline bool unbox(PyObject *object, Value *value) {
    *value = (Value){0};
    if (PyFloat_CheckExact(object))
        return number_of(value, FLOAT, PyFloat_AS_DOUBLE(object));
    if (Py_IS_TYPE(object, (PyTypeObject *)ndarray)) {
        const Array *array = (Array *)object;
        const int element = element_of(array->dtype->scalar), order = array->dtype->byte_order;
        NEED(element && array->axes == 1 && *array->shape <= MAX_CELLS && order != (PY_LITTLE_ENDIAN ? '>' : '<'));
        value->data = array->data, value->stride = *array->strides;
        NEED(element == BOOL || ((uintptr_t)value->data | value->stride) % 8 == 0);
        return array_of(value, element, *array->shape);
    }
    if (PyBool_Check(object))
        return number_of(value, BOOL, object == Py_True);
    int overflow, element = element_of(Py_TYPE(object));
    if (PyLong_CheckExact(object) || element == INT) {
        number_of(value, element ? NUMPY | INT : INT, PyLong_AsLongLongAndOverflow(object, &overflow));
        return !overflow && fabs(value->number) < MAX_WHOLE;
    }
    return element && number_of(value, NUMPY | element, element == FLOAT ? PyFloat_AS_DOUBLE(object) : PyObject_IsTrue(object));
}

VECTORIZED void write_cells(const Value *value, char *restrict data) {
    const double *xs = value->cells;
    if (IS(value, FLOAT))
        memcpy(data, xs, value->length * sizeof *xs);
    else if (IS(value, INT))
        EACH(value->length) ((int64_t *)data)[i] = xs[i];
    else
        EACH(value->length) data[i] = (int)xs[i];
}

static inline void *type_of(const Value *value) {
    if (value->kind & NUMPY)
        return IS_ARRAY(value) ? ndarray : scalars[value->kind & ELEMENT];
    return IS(value, FLOAT) ? &PyFloat_Type : IS(value, INT) ? &PyLong_Type : &PyBool_Type;
}

/* A borrowed reference to the register's object. */
static PyObject *box(Register *own) {
    if (own->object)
        return own->object;
    const Value *value = &own->value;
    const int element = value->kind & ELEMENT;
    PyObject *number = IS_ARRAY(value)  ? PyLong_FromLong(value->length)
                       : element == INT ? PyLong_FromLongLong(value->number)
                       : element == BOOL ? PyBool_FromLong(value->number)
                                         : PyFloat_FromDouble(value->number);
    if (!number || !(value->kind & NUMPY))
        return own->object = number;
    if (!IS_ARRAY(value))
        own->object = PyObject_CallOneArg(scalars[element], number);
    else if ((own->object = PyObject_Vectorcall(empty, (PyObject *[]){number, dtypes[element]}, 2, NULL)))
        write_cells(value, ((Array *)own->object)->data), give_back(value->cells);
    Py_DECREF(number);
    return own->object;
}

/* ---- Steps ---- */

static inline bool by_pass(const Step *step, const Register *registers, Value *out) {
    Value in[MAX_OPERANDS];
    in[1].kind = in[2].kind = 0;
    EACH(step->count) {
        const Register *source = registers + step->arguments[i].source;
        PyObject *object = step->arguments[i].constant ?: source->object;
        if (!object)
            in[i] = source->value;
        else
            NEED(unbox(object, in + i));
    }
    NEED(out->cells = take_cells());
    const bool is_done = step->pass->run(in, in + 1, in + 2, out);
    if (!is_done || !IS_ARRAY(out))
        give_back(out->cells), out->cells = NULL;
    return is_done;
}

static PyObject *by_call(const Step *step, Register *registers) {
    PyObject *objects[step->count + 1];
    if (step->call == (PyObject *)&PyType_Type && !step->arguments->constant && !registers[step->arguments->source].object)
        return Py_NewRef(type_of(&registers[step->arguments->source].value));
    EACH(step->count)
        if (!(objects[i] = step->arguments[i].constant ?: box(registers + step->arguments[i].source)))
            return NULL;
    return PyObject_Vectorcall(step->call, objects, step->count - (step->names ? PyTuple_GET_SIZE(step->names) : 0), step->names);
}

static inline bool is_as_recorded(const Step *step, const Register *found) {
    if (step->outcome == YES || step->outcome == NO)
        return (found->object ? found->object == Py_True : found->value.number != 0) == (step->outcome == YES);
    return (found->object == Py_None) == (step->outcome == NOTHING);
}

/* A borrowed reference to the last step's result. */
static PyObject *follow(const Step *step, Register *registers, int count) {
    while (step && step->target < count) { /* another thread may just have added steps that need more registers */
        Register found = {0};
        if (!(step->pass && by_pass(step, registers, &found.value)) && !(found.object = by_call(step, registers)))
            return NULL;
        if (!found.object && !found.value.kind)
            found.object = Py_NewRef(Py_None);
        if (!is_as_recorded(step, &found)) {
            clear(&found), step = step->otherwise;
            continue;
        }
        clear(registers + step->target), registers[step->target] = found;
        if (!step->next)
            return box(registers + step->target);
        step = step->next;
    }
    return Py_NotImplemented;
}

static PyObject *replay(Paths *paths, PyObject *arguments) {
    if (!PyTuple_CheckExact(arguments))
        return PyErr_Format(PyExc_TypeError, "the arguments must be a tuple");
    const int given = PyTuple_GET_SIZE(arguments), count = Py_MAX(paths->registers, given + 1);
    Register registers[count];
    memset(registers, 0, sizeof registers);
    EACH(given) registers[i].object = Py_NewRef(PyTuple_GET_ITEM(arguments, i));
    PyObject *result = Py_XNewRef(follow(paths->first, registers, count));
    EACH(count) clear(registers + i);
    return result;
}

/* ---- The tree of recordings ---- */

static void free_steps(Step *step) {
    for (Step *next; step; step = next) {
        next = step->next, free_steps(step->otherwise);
        EACH(step->count) Py_XDECREF(step->arguments[i].constant);
        Py_DECREF(step->call);
        Py_XDECREF(step->names);
        PyMem_Free(step);
    }
}

static Step *step_of(PyObject *recorded) {
    PyObject *call, *names, *sources, *constants;
    const char *name;
    Py_hash_t key;
    short target, outcome;
    if (!PyArg_ParseTuple(recorded, "nOsO!O!O!hh", &key, &call, &name, &PyList_Type, &sources, &PyList_Type, &constants,
                          &PyTuple_Type, &names, &target, &outcome))
        return NULL;
    const short count = Py_MIN(PyList_GET_SIZE(sources), PyList_GET_SIZE(constants));
    Step *step = PyMem_Malloc(sizeof *step + count * sizeof *step->arguments);
    if (!step)
        return (Step *)PyErr_NoMemory();
    *step = (Step){.call = Py_NewRef(call), .names = PyTuple_GET_SIZE(names) ? Py_NewRef(names) : NULL, key, target, count, outcome};
    EACH(count) {
        const int source = PyLong_AsLong(PyList_GET_ITEM(sources, i));
        step->arguments[i].constant = source < 0 ? Py_NewRef(PyList_GET_ITEM(constants, i)) : NULL;
        step->arguments[i].source = Py_MAX(source, 0);
    }
    for (const Pass *pass = passes; *name && pass->name && !step->pass; pass++)
        if (!step->names && pass->least <= count && count <= pass->most && !strcmp(pass->name, name))
            step->pass = pass;
    return step;
}

static PyObject *add(Paths *paths, PyObject *recording) {
    if (!PyList_CheckExact(recording))
        return PyErr_Format(PyExc_TypeError, "a recording must be a list");
    Step *first = NULL, **rest = &first, **place = &paths->first;
    EACH(PyList_GET_SIZE(recording)) {
        if (!(*rest = step_of(PyList_GET_ITEM(recording, i))))
            return free_steps(first), NULL;
        paths->registers = Py_MAX(paths->registers, (*rest)->target + 1), rest = &(*rest)->next;
    }
    for (rest = &first; *rest && *place;) /* past the steps that it shares with earlier recordings */
        if ((*place)->key == (*rest)->key)
            place = &(*place)->next, rest = &(*rest)->next;
        else
            place = &(*place)->otherwise;
    if (*rest)
        *place = *rest, *rest = NULL;
    free_steps(first);
    Py_RETURN_NONE;
}

static void free_paths(Paths *paths) { free_steps(paths->first), Py_TYPE(paths)->tp_free(paths); }

static PyMethodDef methods[] = {{"add", (PyCFunction)add, METH_O, NULL}, {"replay", (PyCFunction)replay, METH_O, NULL}, {NULL}};
static PyTypeObject paths_type = {
    PyVarObject_HEAD_INIT(NULL, 0) "clippool.pooling._replay.Paths", sizeof(Paths),
    .tp_dealloc = (destructor)free_paths, .tp_methods = methods, .tp_new = PyType_GenericNew,
};
static PyObject *tuple_of(PyObject *module, PyObject *items) { return Py_NewRef(items); }
static PyMethodDef functions[] = {{"tuple_of", tuple_of, METH_VARARGS, NULL}, {NULL}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_replay", NULL, -1, functions};

PyMODINIT_FUNC PyInit__replay(void) {
    static const char *names[] = {[BOOL] = "bool", [INT] = "int64", [FLOAT] = "float64"};
    PyObject *module, *numpy = PyImport_ImportModule("numpy");
    if (!numpy || !(ndarray = PyObject_GetAttrString(numpy, "ndarray")) || !(empty = PyObject_GetAttrString(numpy, "empty")))
        return NULL;
    EACH(ELEMENT + 1)
        if (names[i] && !((scalars[i] = PyObject_GetAttrString(numpy, names[i])) && (dtypes[i] = PyObject_CallMethod(numpy, "dtype", "s", names[i]))))
            return NULL;
    return (module = PyModule_Create(&definition)) && PyModule_AddType(module, &paths_type) == 0 ? module : NULL;
}
